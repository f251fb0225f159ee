# mark: fixed
"""`resume --service` prints "Resumed orders." although the service was never suspended. An operator whose `suspend`
had failed can take this for proof that the service was paused. --control suspends it first."""

from rig import CONTROL, main, need


def case(fence):
    if CONTROL:
        fence.must("suspend", "--service", "orders", "--reason", "a trial", "--yes")
    said = fence.must("resume", "--service", "orders").strip()
    need(said, "resume printed nothing")
    return said.startswith("Resumed") != CONTROL, f"suspended before: {CONTROL}; resume said: {said}"


main(case)
