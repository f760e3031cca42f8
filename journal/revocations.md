# What a revocation ends, and whose account is whose

**The problem.** Nine bugs let someone keep access that was taken away. Revocations were in three places, none of them for an account as such, and were compared with a date that a renewal sets anew. "A person's own account" had three definitions. The options were weighed by argument; nothing was timed.

| Question | Rejected | Chosen |
|---|---|---|
| Where a revocation is kept | On the membership: it may not exist yet, or any more | One table, by person, account, both or issuer |
| What it is compared with | `iat` alone. `sid`: we would have to record every session, and an unseen one would pass | `auth_time`, and `iat` |
| An issuer with no `auth_time` | Trusting a sign-in that passed through Kestrel: the thief's renewed tokens look the same as the owner's | `account revoke`, or a suspension, stands until `account revoke --lift` |
| A restore | Ending all sign-ins: every robot's saved login would need a person | It ends tokens only, and carries the revocations over |
| Whose a `user` account is | Counting its members now: adding one to a suspended account would free the first. One stored account for each person: whoever was entered in a shared one first would get the wrong one | Each membership records whether it was the first of its issuer. Where that leaves two, closing either shuts the person out |
