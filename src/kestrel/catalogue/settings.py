"""Changes to the cluster's settings."""

from collections.abc import Mapping

from kestrel.catalogue.transaction import Tx
from kestrel.model.events import Event
from kestrel.model.settings import check_setting


async def change(tx: Tx, values: Mapping[str, str]) -> None:
    for key, text in values.items():
        check_setting(key, text)
        if tx.grid.settings[key] != text:
            tx.events.append(Event("setting.changed", detail=f"{key} = {text}"))
    await tx.for_all(
        "INSERT INTO settings SELECT * FROM unnest($1::text[], $2::text[]) "
        "ON CONFLICT (key) DO UPDATE SET value = excluded.value",
        values.items(),
    )
