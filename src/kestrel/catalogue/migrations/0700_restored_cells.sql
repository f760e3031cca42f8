-- A cell that has been restored serves nobody until it agrees with the others.
ALTER TABLE this_cell ADD restored_with integer[], ADD restored_to timestamptz;
