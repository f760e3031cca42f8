CREATE INDEX file_states_shared ON file_states (file) WHERE length(datasets) > 8;
