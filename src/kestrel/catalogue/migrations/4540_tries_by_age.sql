SELECT index_later('tries_at', 'tries', '(at)'), index_later('try_files_at', 'try_files', '(at)');
