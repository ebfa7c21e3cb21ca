"""Times programs in turn on any list of machines, and says where the time goes. README.md has the steps."""
