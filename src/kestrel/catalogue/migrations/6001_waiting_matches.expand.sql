SELECT index_later('matches_waiting', 'matches', '(did) WHERE due IS NOT NULL');
