SELECT index_later('tasks_deletions', 'tasks', '(store, since) WHERE job = ''reap''');
