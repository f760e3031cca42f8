-- Readings are divided in `shares`, like all else that processes take turns at.
DROP TABLE scratch_loans;
