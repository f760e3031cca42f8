SELECT index_later('erasures_of_scratch', 'erasures', '(did) WHERE person = ''scratch policy''');
