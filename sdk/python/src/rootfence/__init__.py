"""Client and guard for rootfence, a revocation fence for delegated agents.

Every Error speaks for all attempts of its call: once one attempt may have taken effect, the call never reports that
nothing happened. A service is sent only its own part of a token, and nothing travels in plain text off loopback.
"""

from ._ambient import current, streaming
from ._async_client import AsyncClient
from ._classify import is_read_method, kind_of_status
from ._client import Carrier, CarrierSpec, Client
from ._errors import Error, Kind, kind_of
from ._fleet import ServiceSuspension
from ._guard import Guard, NotDone, ResultLost
from ._keys import stamped_key
from ._lifecycle import Block, Suspension
from ._messages import AnswerKind, Attempt, Receipt, Resolution, Result
from ._oversight import Activity, Call, CarrierActivity, Incident, IncidentList
from ._protected import protected_opener
from ._proxies import Response
from ._roots import (
    Certificate,
    NotAcknowledged,
    PartlyRebound,
    Rebound,
    Revocation,
    RootEpoch,
    RootGrant,
    Survivor,
    Wait,
)
from ._runs import Runs
from ._stops import Stop
from ._token import Token, narrow, parse_token, protected_headers
from ._top import Top, Traffic
from ._work import FRESH, Work

__all__ = [
    "FRESH",
    "Activity",
    "AnswerKind",
    "AsyncClient",
    "Attempt",
    "Block",
    "Call",
    "Carrier",
    "CarrierActivity",
    "CarrierSpec",
    "Certificate",
    "Client",
    "Error",
    "Guard",
    "Incident",
    "IncidentList",
    "Kind",
    "NotAcknowledged",
    "NotDone",
    "PartlyRebound",
    "Rebound",
    "Receipt",
    "Resolution",
    "Response",
    "Result",
    "ResultLost",
    "Revocation",
    "RootEpoch",
    "RootGrant",
    "Runs",
    "ServiceSuspension",
    "Stop",
    "Survivor",
    "Suspension",
    "Token",
    "Top",
    "Traffic",
    "Wait",
    "Work",
    "current",
    "is_read_method",
    "kind_of",
    "kind_of_status",
    "narrow",
    "parse_token",
    "protected_headers",
    "protected_opener",
    "stamped_key",
    "streaming",
]
