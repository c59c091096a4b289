"""Calls an api node through the client that openapi-generator wrote beside this file."""

import io
import json
import sys
import zipfile
from datetime import datetime, timedelta, timezone

from openapi_client import ApiClient, Configuration, DefaultApi, Instruction
from urllib3 import Retry

HOST, OPERATOR_DIRECTORY, ADMINISTRATOR_DIRECTORY = sys.argv[1:]


class CountingRetry(Retry):
    retry_count = 0

    def increment(self, *args, **kwargs):
        CountingRetry.retry_count += 1
        return super().increment(*args, **kwargs)


def create_api(credentials_directory):
    configuration = Configuration(
        host=HOST, ssl_ca_cert=f"{credentials_directory}/ca.pem"
    )
    configuration.cert_file = f"{credentials_directory}/certificate.pem"
    configuration.key_file = f"{credentials_directory}/key.pem"
    # These answers are not final, and follow an election on a busy machine.
    configuration.retries = CountingRetry(
        total=10, status_forcelist=(503, 504), allowed_methods=None, backoff_factor=0.1
    )
    return DefaultApi(ApiClient(configuration))


def submit_instruction(instruction_id, **fields):
    return operator.submit_instruction(
        Instruction(
            instruction_id=instruction_id,
            issued_at=datetime.now(timezone.utc),
            **fields,
        )
    )


operator = create_api(OPERATOR_DIRECTORY)
fleet_csv = "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\npython,west,5000,5000,10000\n"
report = create_api(ADMINISTRATOR_DIRECTORY).import_fleet(fleet_csv)
assert report.row_count == 1
# A repeated import can find the battery enrolled.
assert report.enrolled_count == 1 or CountingRetry.retry_count > 0
assert operator.list_regions().regions[-1].region_id == "west"

start = datetime.now(timezone.utc) + timedelta(hours=1)
assert operator.list_regions(start_at=start).regions[0].export_capacity_w > 0
submit_instruction(
    "booking",
    regions=["north"],
    power_w=1000,
    duration_s=60,
    price_per_mwh=160.5,
    start_at=start,
)
assert operator.get_instruction("booking").price_per_mwh == "160.50000"
assert operator.get_schedule("north").spans[-1].instruction_id == "booking"
assert (
    submit_instruction("cancel", cancel="booking").displaced[0].instruction_id
    == "booking"
)
assert (
    submit_instruction("cease", regions=["*"], cease=True).receipt.instruction_id
    == "cease"
)
event_types = {
    event.actual_instance.event
    for event in operator.list_events(after=0, limit=1000).events
}
assert event_types >= {"outcome", "displaced"}, event_types

period = operator.list_statements().statements[0].period
statement = operator.get_bundle_file(period, "0", "statement.json")
assert json.loads(statement)["period"] == str(period)
with zipfile.ZipFile(io.BytesIO(operator.download_bundle(period, "0"))) as bundle:
    assert bundle.read(f"{period}-r0/statement.json") == statement
