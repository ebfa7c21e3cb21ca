import argparse

from machines import play, prepare, report


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/machines/run")
    steps = parser.add_subparsers(required=True)
    for name, step in (("prepare", prepare), ("play", play), ("report", report)):
        own = steps.add_parser(name, help=step.__doc__, description=step.__doc__)
        step.add_options(own)
        own.set_defaults(main=step.main)
    options = parser.parse_args()
    options.main(options)


main()
