# "Copy it to Lyon and delete after 30 days" erased the original too

**Found by** an independent test of the manual, by a model.

**How it showed.** The rule was made with no question. At its end the upload's rule was ended too, and no byte was left.

**Cause.** Only a sentence with a pronoun was checked for a verb that makes a further copy.

**Fix.** After "copy", "replicate", "archive", "make", "create", "store" or "put", a bare "delete after" is refused as ambiguous. The refusal offers "for 30 days" and "delete the data after 30 days".

**Cost.** Such sentences must be reworded. Rules that they made earlier still erase, and `kestrel erase --list` shows them: the sentence was not stored.

**Test.** Seven new refusals in `tests/unit/test_typed_sentences.py`. They failed without the fix.
