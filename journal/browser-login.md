# Signing in by browser, and following groups

**The problem.** A person had to fetch a token with the issuer's tools, and an administrator had to enter each subject. The options were weighed by argument; nothing was timed.

| Question | Rejected | Chosen |
|---|---|---|
| Who talks to the issuer | The client: every worker node would need a route to it, and its authority | The API passes the device flow through, and keeps nothing |
| Rucio's browser login | The code flow: a second registration, and a table that callers with no token could fill | The same device flow. Its state is sealed into the URL, so any API can go on |
| What Rucio's client gets | The issuer's token: it shows a JWT to stores, and could renew it only if we stored refresh tokens | One of ours. The price is that leaving a group takes up to `api.token_life` to count there |
| Leaving a group | Removing the membership when a token lacks the group: a token may list only some groups, and each removal revokes the person's other tokens | The row is marked, and counts only for a token that has the group |
| The name in a token | Joining the account of that name: people can often choose it | It only suggests a free name. Since a later grid file may make that name an administrator, a marked row never carries that right |

An issuer that rotates refresh tokens may end the login when one is used twice. So commands renew under a file lock, and keep the newest in a file that nothing else writes.

The tests run against a stand-in, and unchanged against oidc-provider 8.8.1: see `tests/support/providers.py`.
