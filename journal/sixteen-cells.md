# Sixteen cells

## The question that one machine cannot answer
Sixteen cells with small catalogues [collapsed at K = 300 and 400](nine-hundred-million.md), and nothing lower was tried. Since then two causes were mended, and the handling of overload has changed.
What K do 16 cells hold now, and what limits it? Our 32 cores are full with five cells at K = 36.
