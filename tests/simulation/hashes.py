"""Hashes that go by no address, so that each set has the same order in every run. Texts have `PYTHONHASHSEED`."""

import ctypes
import itertools
import sys
import weakref

_TP_HASH = 15  # Its place among the pointers of a type object.
_serials, _numbers = {}, itertools.count()


def fix_none():
    """As Python 3.12 has. It must come before any module is loaded that has None in a set or as a key."""
    if sys.version_info < (3, 12):
        slot = ctypes.c_void_p.from_address(id(type(None)) + _TP_HASH * ctypes.sizeof(ctypes.c_void_p))
        slot.value = ctypes.cast(ctypes.pythonapi.PyObject_IsTrue, ctypes.c_void_p).value
        assert hash(None) == 0


def numbered(kind):
    """Its objects are numbered as they are first hashed."""

    def serial(self):
        if not (known := _serials.get(id(self))) or known[1]() is not self:
            keep = weakref.ref(self) if type(self).__weakrefoffset__ else lambda: self
            known = _serials[id(self)] = next(_numbers), keep
        return known[0]

    kind.__hash__ = serial
    return kind


def fix_classes(package):
    """For all of its modules that are loaded. A frozen struct's own hash includes the address of its class."""
    from msgspec import Struct, structs

    for name, module in list(sys.modules.items()):
        for kind in vars(module).values() if name.startswith(f"{package}.") else ():
            if not isinstance(kind, type) or kind.__module__ != name:
                continue
            if issubclass(kind, Struct) and kind.__struct_config__.frozen and kind.__struct_config__.eq:
                kind.__hash__ = lambda self: hash(structs.astuple(self))
            elif kind.__hash__ is object.__hash__ or (issubclass(kind, Struct) and not kind.__struct_config__.eq):
                numbered(kind)
