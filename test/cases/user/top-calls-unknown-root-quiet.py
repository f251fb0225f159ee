# mark: fixed
"""`top --root` reports no traffic, with exit status 0, for text that is no root's id. The control gives the id."""

from rig import CONTROL, main, need


def case(f):
    buyer = f.spawn(f.root("run-7"), "buyer")
    for i in range(20):
        need(f.post(buyer, f"k{i}") == 201, "an order failed")
    need("run-7/1/1" in f.must("top"), "top does not list the busy carrier")
    quiet = []
    # The other commands print this root as run-7/1.
    for name in ["run-7"] if CONTROL else ["run-7/1", "run7"]:
        top = f.run("top", "--root", name)
        print(top.stdout + top.stderr)
        if top.returncode == 0 and "run-7/1/1" not in top.stdout:
            quiet.append(name)
    return bool(
        quiet
    ), f"while run-7 was busy, `top --root` gave an empty list and exit status 0 for {quiet or 'no name'}"


main(case)
