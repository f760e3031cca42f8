ALTER TABLE workers ADD release text, ADD knows text;
