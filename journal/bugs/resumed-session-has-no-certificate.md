# A client that resumed a TLS 1.2 session was told that it had shown no certificate

**Found by** a model that read and tried the new code, before any release.

**Cause.** OpenSSL keeps no verified chain with a session.

**Fix.** It is still refused, and told why. Giving no tickets was tried, but sessions are then resumed from OpenSSL's cache, which Python cannot switch off. Demanding TLS 1.3 would shut out older systems that work today.

**Cost.** A client that resumes under TLS 1.2 must switch that off. Rucio's never resumes.

**Test.** `test_a_client_that_would_resume_its_session_signs_in_or_is_told_why_not` in `tests/rucio/test_certificates.py`.
