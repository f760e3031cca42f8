-- Set if one of the rule's ends was given as a date: how far the time of day was ahead of the catalogue's clock then.
-- That clock may have been fast, so such a rule's ends come only once the time of day has reached them too.
ALTER TABLE rules ADD wall_ahead interval;
