-- No store has the mark until its operator gives it. The launcher marks its stand-ins.
ALTER TABLE stores ADD exclusive boolean;
