// What a switch's token may do to the term of a whole controller.
#include "control/controller/cluster/token_guard.h"

#include "sim/operating.h"

namespace heliostat::operating {
namespace {

// Takes a switch's place, and tells every replica of a token `lead` above the last that it was sent.
class BoastingSwitch : public Node {
 public:
  explicit BoastingSwitch(std::uint64_t lead) : lead_(lead) {}

  void receive(Time /*now*/, NodeId /*from*/, Message message, Outbox& /*out*/) override {
    if (const auto* command = std::get_if<SwitchCommand>(&message)) token_ = command->token;
  }
  Time tick(Time now, Outbox& out) override {
    for (const int id : {0, 1, 2}) out.send(replica(id), SwitchStatus{.token = Token(token_.value + lead_)});
    return now + 5ms;
  }

 private:
  std::uint64_t lead_;
  Token token_{1};
};

class Tokens : public Operating {
 protected:
  Token term() { return ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{}}).status->term; }

  Token term_after_boasts(NodeId id, std::uint64_t lead) {
    impostors_[id] = [lead](const Boot&) { return std::make_unique<BoastingSwitch>(lead); };
    simulator_.restart(id);
    wait(5s);
    return term();
  }
};

TEST_F(Tokens, AStaticSwitchDoesNotMoveTheTerm) { EXPECT_EQ(term_after_boasts(spine(0), 10), Token(1)); }

TEST_F(Tokens, AnAbsurdOneDoesNotMoveTheTerm) {
  EXPECT_EQ(term_after_boasts(spine(3), TokenGuard::kLongestJump + 1), Token(1));
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

TEST_F(Tokens, EachReplicaBelievesASwitchOnce) {
  const Token raised = term_after_boasts(spine(3), 100);
  EXPECT_GT(raised, Token(100));
  EXPECT_LT(raised, Token(400));
  wait(5s);
  EXPECT_EQ(term(), raised);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
}

}  // namespace
}  // namespace heliostat::operating
