# Taking access away

**Status:** in use. A token is deleted when any right that it rests on is lost, and calls in progress are checked again.

## The problem
Each way of taking access away did its own small part. Suspension only hid an account's tokens, so they came back with
the account. It left the person their groups, and a group of administrators could lift the suspension. A minted token
had no link to anyone, so nothing but retirement could revoke it. `kestrel apply` never removed a member. Each of these
was reproduced through the API.

We then listed ten ways of holding a token and sixteen ways of taking access away, and wrote down for each pair whether
the token should survive. Reading the code against that table showed three more routes: tokens that an administrator
had minted for others before losing the right, a request whose body is sent long after its head, and a listing, which
a reader may keep open for seven days. The table is `tests/api/test_taking_access_away.py`.

## Choices
The choices were made by reasoning, and only the one that we built was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where are tokens revoked? | In one SQL function, which a trigger runs after any change of accounts or removal of members | A call in each route: retirement had one, and suspension, deletion and restore did not |
| Refuse or delete? | Delete | Refusing by a join, which is what let tokens revive |
| A token given out during a revocation | Issuers share a lock on `access_version`, which revokers change first | Row locks: a suspension changes a row that a group's sign-in never reads |
| Who is shut out with an account? | Worked out by a view | A stored flag, which misses someone who joins the account later, as in an import. The view's price is that leaving a suspended account could let someone back into a group, so that is refused |
| A minted token | Records its minter, and every account whose right it rests on | A link to the parent token: a robot's token must outlive the sign-in that minted it |
| An issuer's token | Refused if its `iat` is before the membership's last revocation | A list of revoked tokens: we do not know the ones that we have not seen |
| A call in progress | Checked again after its body, before each write and before each chunk, at most four times a second | Ending it on expiry too: a download's listing can outlast an issuer's token |

Just after loading 4,000 accounts with 8,000 identities, a suspension at first took 2.1 s, and unlisting 300 members one
by one took 15 s. With the view written as probes by key and the members removed in one statement, they took 0.14 s
and 0.3 s. These are single runs through the API on a busy machine, where a call that did nothing took 0.03 s.

The price of the fifth row is that robots lose their tokens when the administrator who minted them leaves or changes
their password. A password is changed after a theft, and a thief would mint first, so we accept that.

## The issuer's keys
The old code served a stale key while it refreshed in the background, so the first token after any idle spell was
accepted. We expected `jwt.PyJWKClient` to replace all of it. It now fetches, parses and filters the keys, but its
cache is off: it blocks, so each look-up would need a thread, and the stand-ins look up a key for each new token. It
also does no discovery. What is left of ours is a dictionary with a deadline and one lock. When the issuer is down for
more than five minutes, its tokens get a 503. We prefer that to trusting a key that nobody can withdraw.

## Guesses
Failures were counted after the check, so 200 guesses sent at once could all be tried. Counting before the check would
refuse the 21st of a hundred batch jobs that sign in together. So one guesser's tries go four at a time, each charged
first and refunded if right. Letting a right password through a lock-out would make the limit meaningless, so the
lock-out behind a proxy is cured by telling clients apart. Loopback is believed by default, since a local user can
choose among millions of loopback addresses anyway.

## The grid file
A key that is left out stays, and a key that is given is the whole value. We considered remembering the last file, as
`kubectl apply` does, so that deleting the line `admin = true` would demote. But `kestrel store set` and scripts apply
fragments, and each would then strip whatever it did not mention.

## What would reopen it
- Enough accounts that the trigger's pass over all identities slows changes of accounts.
- A need to recall signed URLs. Stores check those alone, so today only `kestrel rotate keys --leaked` ends them early.
- Operators who keep one whole grid file and want a flag that removes everything that it does not name.
