#include "runtime/net/permissions.h"

namespace heliostat {
namespace {

template <class... Types>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Types>(variant) || ...);
}

}  // namespace

Permission permission_for(const OperatorRequest& request) {
  if (holds_any<NoticeRequest>(request.body)) return Permission::kNotify;
  return holds_any<ShowStatus, ShowWiring, Explain, ShowAccess>(request.body) ? Permission::kView
                                                                              : Permission::kOperate;
}

Permission permission_for(const Message& message) {
  if (const auto* request = std::get_if<OperatorRequest>(&message)) return permission_for(*request);
  if (const auto* ingress = std::get_if<IngressRequest>(&message))
    return holds_any<IngressHello, ArrivalBatch>(ingress->body) ? Permission::kFeed : Permission::kOperate;
  return holds_any<RecordRequest, ReadOptics>(message) ? Permission::kView : Permission::kOperate;
}

bool has_business_at(Role role, Credential credential) {
  return allows(credential, Permission::kView) ||
         (role == Role::kTor && allows(credential, Permission::kFeed)) ||
         (role == Role::kController && allows(credential, Permission::kNotify));
}

}  // namespace heliostat
