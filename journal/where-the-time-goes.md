# Where the time goes

## The questions that one machine cannot answer
900 million files take 670 GB, and our machine has 76 free. At that size and K = 100, before any of this version's speed work:

1. How do the machines spend their time, and how far is that from the least that they could need?
2. What makes the slowest 1% of look-ups slow? [Earlier runs](nine-hundred-million.md#look-ups) could not tell Kestrel from the VMs' hosts.
3. Does the load still begin badly, and why?
4. What do look-ups in lists and the optimised interpreter gain with 43 cells, where a list has few calls for each? The same machines and catalogue answer that.
