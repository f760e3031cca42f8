-- The stores that exist have been searched for all along, and their rules stay where they are.
ALTER TABLE stores ADD unsearched integer[], ADD redirects_plain boolean;
