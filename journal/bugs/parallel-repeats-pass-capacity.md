# Repeats of an upload that overlap write past a tight store's capacity

**The worsening is undone. The rest is open.**

**Found by:** the fixes to uploads

**How it showed:** Four jobs sent the same 16 MB to a store of 20 MB, whose disk then held 50 to 60 MB. With version 0.4 it held 21.7 MB.

**Cause:** [A repeat replaced a try](repeated-upload-gets-its-path-again.md) whose job was alive, and whose URL still wrote.

**Fix:** They share the path again, as in 0.4, and it is now watched from that moment. What is left is a job that writes it after another's bytes have been moved away. No URL can be taken back, so those bytes lie unbooked until the sweeper's next look.

**Test:** The tester's script, which still shows an excess: 25.4 MB at most, gone within 30 s, against 23.8 MB that stayed with 0.4. A run before the watching had 32.9 MB.
