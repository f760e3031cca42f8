"""The errors that users see. Each class is named as Rucio's client expects, and carries its HTTP status."""

from typing import ClassVar


class KestrelError(Exception):
    """A refusal or failure whose message names the cause. `details` holds its numbers for programs."""

    status: ClassVar[int] = 500

    def __init__(self, message: str, **details: object) -> None:
        super().__init__(message)
        self.message = message
        self.details = details


class Lengthy(KestrelError):
    """Work that would hold up the rest of its transaction. It is done again by itself, so no user sees this."""


class Overran(Exception):
    """A batch took too long, and nobody knows for which item's sake. Each caller then does its own by itself."""


class InvalidObject(KestrelError):
    status = 400


class InvalidRSEExpression(InvalidObject):
    pass


class CannotAuthenticate(KestrelError):
    status = 401


class AccessDenied(KestrelError):
    status = 403


class NotFound(KestrelError):
    status = 404


class AccountNotFound(NotFound):
    pass


class DataIdentifierNotFound(NotFound):
    pass


class KeyNotFound(NotFound):
    pass


class LifetimeExceptionNotFound(NotFound):
    pass


class ReplicaNotFound(NotFound):
    pass


class RequestNotFound(NotFound):
    pass


class RSENotFound(NotFound):
    pass


class RuleNotFound(NotFound):
    pass


class ScopeNotFound(NotFound):
    pass


class SubscriptionNotFound(NotFound):
    pass


class MethodNotAllowed(KestrelError):
    status = 405


class Conflict(KestrelError):
    status = 409


class DataIdentifierAlreadyExists(Conflict):
    pass


class Duplicate(Conflict):
    pass


class DuplicateContent(Conflict):
    pass


class DuplicateRule(Conflict):
    pass


class FileAlreadyExists(Conflict):
    pass


class InsufficientAccountLimit(Conflict):
    pass


class InsufficientTargetRSEs(Conflict):
    pass


class SubscriptionDuplicate(Conflict):
    pass


class UnsupportedOperation(Conflict):
    pass


class CursorExpired(KestrelError):
    status = 410


class FileConsistencyMismatch(KestrelError):
    status = 412


class ReplicaIsLocked(KestrelError):
    status = 423


class RequestTooLarge(KestrelError):
    status = 413


class UnsupportedMediaType(KestrelError):
    status = 415


class TookTooLong(KestrelError):
    """The catalogue was well, but the work was too much for one call. Repeating it unchanged is unlikely to help."""

    status = 422


class TooManyRequests(KestrelError):
    status = 429


class ServiceUnavailable(KestrelError):
    """The call may or may not have taken effect. Repeating it is safe."""

    status = 503
