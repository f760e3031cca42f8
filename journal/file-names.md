# What an uploaded file is called, and where a downloaded one goes

**Status:** in use.

A name is global within its scope and stands for one content for ever. Local folders have neither property. These
choices were reasoned, not measured.

## Upload

| Option | For | Against |
|---|---|---|
| Base name only, as Rucio's client does | Familiar | `day1/a` and `day2/a` collide, and the tree is lost |
| Path within the folder | The same for flat folders; `diff -r` of a round trip is empty | `run7/a` and `run8/a`, uploaded one after the other, collide |
| Dataset's name, then the path | Never collides | `demo:a` does not exist; a file in two datasets has one's name; differs from the stock client |

The second was chosen. Its collision is refused, never silent, and the refusal offers `--prefix`, which gives the third.
Unfit names are refused before anything is sent. Renaming them quietly was rejected: the scientist's scripts would look
for a name that does not exist, and could never correct it. Refusal alone proved too little: a test folder with
`_SUCCESS`, `notes.txt~` and `E=13.6TeV/` could not go up without being changed, which a read-only one cannot be. So
`--rename` does it on request and says so, and `--exclude` leaves files out. Two files that would get one name are still
refused. A reversible escape was rejected: every valid character already stands for itself, so a download could not
tell an escaped name from a plain one.

For a dataset that exists, the upload's rule was at first added before the files. An upload that was then refused, by a
closed dataset say, would have left a rule that copied the whole dataset to that store. Now the rule is tried as a dry run first, and
added once a file has been taken.

## Download

Valid names include `a/../../x`, `/store/x`, both `a` and `a/b`, and one name in two scopes. Refusing such files would
make a dataset impossible to download. A folder for each scope, as Rucio makes, settles only the last case. So a name is
used as a path unless it is unsafe or clashes, and then becomes `scope~name`. No valid name has a `~`, so these clash
with nothing; a property test checks that any set of names gets different paths inside the folder.

Files are not synced before they get their names. After a power cut, repeating the download checks every checksum and
names the files that differ.
