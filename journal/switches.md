# Switches in expressions

Scripts from Rucio say `type=disk\\availability_write=False`. Rucio reads that once, when the rule is made. Kestrel reads a rule's words for as long as it lives, and moves the data when a store stops matching.

| Option | Verdict |
|---|---|
| A switch is an attribute like any other | Closing a site for an afternoon would move every such rule away from it |
| Only listings may name one | Safe, but it refuses imported rules and subscriptions |
| Put the stores' names in its place when the rule is made | The words are lost, a repeated request differs from its first try, and a subscription never sees a store reopen |
| Two readings | Chosen |

`matching` has every store that would match under some setting of its switches, so it never changes with them, and all that keeps or releases data goes by it.
`at_present` has today's, for listings and sources. Placement treats the difference like stores of weight 0, which keep what they have.

A limit whose stores changed with a switch could be passed with nobody's doing, and the cells' allowances would not lapse. So limits refuse them, as do a drain's heirs.
Placement keeps one set of open stores for all of a rule's clauses, so a rule of several refuses them too.
